# Steady trade at full size

## The questions

One machine holds about 4,000 processes. It has no round trip, no hub with 10,000 trustlines, and cannot lose power for some nodes.
The smallest network that holds 40,000 default nodes is 100 machines with two cores and 8 GB.

1. Where does the time go when 40,000 default nodes trade at 150 invoices a second, while groups of firms leave and return, the cut-off passes and the largest hub is killed?
2. What breaks first: more invoices a second, slower links and disks, a larger hub, or power losses?
3. What have the later changes gained or cost, in that job and in a backlog, on equal machines?
