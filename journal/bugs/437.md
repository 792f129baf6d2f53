# 437: An account code overrode another peer's name

- **Status:** fixed.
- **Found by:** the fourth independent test of payments and imports, by a model.
- **Symptom:** A supplier had the vendor code 10000. The sales row `10000,Corner Bakery` was saved as its debt, although
  Corner Bakery has a trustline.
- **Cause:** `list_contested_names` skipped every row with a known code.
- **Fix:** Such a row is `ambiguous_counterparty` if it has another peer's original name, or if the files give the code's
  peer another code. A listed document of the trustline removes the doubt. A name that a peer has taken later does not
  contest a code, or any peer could block another's rows. A colliding code whose customer has no trustline cannot be seen:
  names that differ are what codes are for.
- **Test:** `gives_no_row_with_the_name_of_another_peer_to_the_trustline_of_its_account_code` failed before.
  `prefers_an_account_code_to_a_name_that_another_peer_has_chosen` is its opposite.
- **Cost:** No fixture needs a new decision. Speed was not measured.
