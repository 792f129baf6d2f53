# 6103: A payment that was typed before the choice of `bank` was booked again by its row

- **Status:** fixed.
- **Found by:** a script that was written for 0.4.0.
- **Symptom:** A payment is typed, and `source bank --from` then names an earlier day. Its row lowered the debt a second time.
- **Cause:** The bank's rows were compared only with earlier rows.
- **Fix:** A row is a question if a typed payment of its amount is within 5 days.
- **Test:** A row of `ends_the_holds_of_earlier_releases_only_by_a_later_posted_day`.
- **Cost:** Another payment of that amount causes a question too.
