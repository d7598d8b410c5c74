# A retried put stopped the repair of its key

**Found by** an independent tester (a model). A value had 10 fragments, and a client retried a refused put of its key every
0.7 s. The holder that lacked its fragment did not rebuild it in 60 s, and the next loss made the value unavailable.

**Cause.** Repair leaves out the rows of the last second or two, whose fragments are probably in flight. Each refused put
adds a pending fragment, and so made the row recent again.

**Fix.** A pass remembers the writes that it has left out, and the next one repairs them. Repairing every recent row after
a pass that left one out would rebuild the fragments in flight of a busy range.

**Cost.** One more scan of a slot in each pass, while it lacks fragments and is being written.

**Test.** The scenario `refused_puts_do_not_keep_the_value_of_their_key_from_being_repaired` failed before the fix.
