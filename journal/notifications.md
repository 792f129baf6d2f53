# Notifications

The options were compared by reasoning.

| Question | Chosen | Rejected |
|---|---|---|
| What is new | Each minute, the attention list is compared with the stored keys of what a channel has sent | Events at each cause would repeat the rules of that list, and miss what a restart finds |
| The span of a summary | From a log sequence for each trustline, once a day from 00:10 UTC | A time, as in 0.5.0, misses late entries ([10421](bugs/10421.md)). A position in the feed does not survive a recovery. The previous day's notices: a cut-off is booked on the next day, so the news would come a day late |
| A wrong setting | A channel is saved only once a test is delivered | A separate test can be skipped, and then the first real problem is not reported |
| Private addresses on a host | The resolver checks each address, and the connection uses those. No redirect is followed | Checking the URL when it is saved: its name can resolve differently later |
| Mail from a host | Only with a login and TLS | Without one, a firm could deliver to any mail server from the host's address |
