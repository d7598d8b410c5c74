# The dashboard's plots followed neither an outage nor the form

**Found by** an independent tester (a model). The plot of stations stayed as it was through an outage and a recovery,
and an unreadable station looked like one without the field. The readings were not rescanned during a repair, and nothing
said so. Changed dates kept the old plot.

**Cause.** The stations were loaded once, and their answer's `missing` was never matched with stations. The rescan
stopped while any held range was degraded, which an outage always causes, and which never ends with 13 peers. The date
inputs had no listener.

**Fix.** `reload.js` has one schedule for both plots, and the text that announces it. A change of the unreadable ranges
starts a load. A repair slows the rescan to 5 minutes. A station is "could not be read", "no readings", without the
field, or "not loaded". An unreadable registry no longer removes the known stations. Any edit of the form removes
the plot, and a changed date scans again.

A scan on the station input's `change` event was rejected: the tap that blurs the input would move the page under itself.

**Cost.** An open page reads the latest readings of up to 500 stations every 5 minutes. While ranges keep failing, it
repeats that and a scan of up to 2 MB as often as every 10 s.

**Tests.** `test_both_plots_follow_an_outage_and_the_recovery`, `test_unreadable_station_differs_from_one_without_a_value`,
`test_slower_rescan_during_a_repair_is_announced` and `test_plot_never_differs_from_the_form`. Each failed before the fix.
