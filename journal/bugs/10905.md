# 10905: Lists have only one of two provisional directions

- **Status:** fixed, except for a departed peer whose log has no entry of ledger version 11.
- **Found by:** a tester, which is a model.
- **Symptom:** An invoice that a loop has cancelled shows no provisional amount.
- **Cause:** The dry run, and the books of a departed peer, finalized one direction.
- **Fix:** Both finalize both. The books of an earlier log keep one direction, because signed statements and exported notices have that result (12700, 12701).
- **Cost:** Not measured.
- **Test:** `checks/finds/lifts/invoice_list_omits_one_provisional_direction.py`, `provisional_amounts_of_a_departed_peer_are_final_in_both_directions`.
