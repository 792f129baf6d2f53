# 10521: A stranger's credit is booked to a customer whose name is a part of the payer's

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** 750.00 of `Weber Catering AG` lowered the debt of `Weber GmbH`, without a question.
- **Cause:** `find_payer` took any name that a text contains as certain.
- **Fix:** A contained name is exact only between delimiters, and else a question ([design](../bank-row-evidence.md)).
- **Cost:** A name that runs into an address or a text without a number is now a question.
- **Test:** `books_a_credit_only_for_an_exact_name`, and checks/finds/books/credit_of_namesake_booked_to_customer.py.
