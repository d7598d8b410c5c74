# 1,000 clients of `/v1/stations` got no answer

**Found by** a model, in a survey of memory.

**How it showed.** One client listed 10,000 stations in 2.8 s. 1,000 clients got 17,808 refusals and no list in 25 s.

**Cause.** Each request was charged 256 KiB, and held that while it waited 0.4 s for the memory of its page. About 300 waiters filled the two thirds of the budget within which a large request can start.

**Fix.** It holds 32 KiB, as a scan does. Its page's reservation already covered the rest. Over 1,200 waiters at once would still block the largest page, which takes about 3,000 refusals a second.

**Result.** 6 lists in those 25 s, and 51 pages of 1,000 stations instead of 8. Each is one run on 4 cores, which the clients shared.

**Test.** `listings_that_wait_for_memory_leave_room_for_the_largest_one`.
