# Gaps that bank statements show

The owner attests a posted day, but files can prove that attestation false ([10704](bugs/10704.md) to [10706](bugs/10706.md)). No live statement was available, so the rules
come from the testers' samples and from the layouts that the parser already reads.

| Option | Why not |
|---|---|
| Refuse the file | Its credits would not even be pending, so paid debt stays clearable |
| Compare each balance with the row above it | Banks sort by another date, give only a day's last balance, or omit the sign |
| Require periods without an uncovered day | Many banks issue no statement for an empty day. Equal balances or consecutive numbers prove such a day empty |
| Store each account's last balance | It would find a gap between two imports, but is state outside the logs, which a restore loses. Not built: there the posted day and `--from` still decide |

A gap therefore lowers the posted day to the day before it, and no option overrides it. A running balance passes if its rows form one chain in any order, or if each day's sum leads
from a balance of the day before to one of that day. The gap starts on that day before, whose last row may be the missing one.

Sequence numbers, notifications and pending rows first gave gaps that no file could close ([12408](bugs/12408.md), [12409](bugs/12409.md), [12415](bugs/12415.md)).
An account whose statement ends before the attested day is no gap, because it looks like one without later rows.
