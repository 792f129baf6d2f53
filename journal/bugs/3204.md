# 3204: A return is skipped if its party is not the peer

- **Status:** fixed.
- **Found by:** an independent test of 9b7804b by a model. Its fix showed the unmarked form.
- **Symptom:** The customer's owner pays, and the payment is typed. The marked return names the owner, and is skipped. So is an
  unmarked debit to the payer of a recorded credit.
- **Cause:** Typed payments were compared only with debits without a party, and only marked debits were looked up by their party.
- **Fix:** A marked return is compared with the payments that no row records, whichever party it names. Any debit is compared with
  the credits of its party.
- **Test:** `marked_return_of_a_typed_payment_is_listed_whichever_party_it_names` and
  `debit_to_another_payer_is_listed_without_a_mark`, which failed before, and `debits_that_return_nothing_are_skipped`.
- **Cost:** The return of a firm without a trustline is listed if a typed payment of the last 60 days has its amount.
