# 6106: A pending bank credit ended unbooked beside another row of its day and amount

- **Status:** fixed.
- **Found by:** the model of statements, seed 650017167.
- **Symptom:** A row was pending, and needed a question once its day was attested. Beside a new row of that day and amount it got none, so paid debt was clearable.
- **Cause:** The new row counted as the pending one in another print, although the file had both.
- **Fix:** No other row replaces a pending credit that the files list under its own number.
- **Test:** A row of `ends_the_holds_of_earlier_releases_only_by_a_later_posted_day`.
- **Cost:** None.
