"""A FatturaPA invoice whose due date is relative is not paid early."""

import driver
from outside_support import Case, run_case, run_einvoice_payment

CASE = Case(
    run_einvoice_payment,
    ["fatturapa-invoice.xml"],
    {"exit_status": 0, "paid": "0.00"},
    ["fatturapa-relative-due-date.xml"],
    {"exit_status": 0, "paid": "0.00"},
)

driver.run_main(lambda options: run_case(CASE, options.base_port))
