# Taps on a phone missed their station

**Found by** an independent tester (a model). The first tap always missed, the second could plot another station, and
near stations covered each other.

**Cause.** A touch first sets the caption, which was above the plot and wraps on a phone. The plot then moved before
the click. The plot of readings had the same layout. A mark was 12 pixels wide, and nothing separated two marks.

**Fix.** Both captions are below their plots. A click selects the nearest mark within 24 pixels. Stations within 20
pixels share a mark, which lists them. A value's label is omitted where it would cover a mark or another label.

Moving marks apart was rejected, as it misplaces them and a phone has room for only a few hundred. A zoom cannot separate
two stations with equal coordinates.

**Cost.** A shared mark has the colour of its mean, so a dense map is coarser than its former small dots.

**Tests.** `test_caption_does_not_move_its_plot`, `test_first_tap_on_or_beside_a_mark_plots_its_station` and
`test_near_stations_share_a_mark_that_lists_them`. Each failed before the fix.
