# Scans through slow downlinks

## Question

The runs of `field` on 32 cores give a scan p99 of 1.8 to 2.3 s, and are invalid at twice the load. They do not show what the slowest 1% wait for inside
their transfer of blocks, nor what saturates at twice the load. 35 peers already saturate 4 cores (scan p50 1.8 s), so the traces need a larger machine.
