# An import held an invoice on which the file agrees

**Status:** fixed.

**Found by:** reports (a model).

**Symptom:** An unnamed credit note and then a payment lowered an invoice. A file with only the payment applied caused a hold.

**Cause:** `get_unexplained_amount` assumed that the program has a prefix of the node's credits, although the node alone chooses
where unnamed credit goes.

**Fix:** Credits that name the invoice and those that do not are summed separately.

This was also the cause of the false holds in two-way trade. A model of an accounting program reproduced those on the old code at
its fifth case, and then found three more causes: credit that a credit of the peer had cancelled, a reduction that equals an
unexported set-off, and a difference that was cut to the remainder before it was compared with the credit. The model then passed
5,000 cases. Two situations that it excludes still cause a hold: credit that closed invoices in a file that omits the credit note,
and a booked set-off of credit that the program had applied elsewhere.

**Test:** `holds_nothing_if_the_file_has_the_documents_of_the_node_in_another_order`, `holds_nothing_in_two_way_trade`. Both
failed before the fix.

**Cost:** Not measured.
