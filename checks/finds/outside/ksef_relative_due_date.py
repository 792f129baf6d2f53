"""A KSeF invoice whose due date is relative is not paid early."""

import driver
from outside_support import Case, run_case, run_einvoice_payment

CASE = Case(
    run_einvoice_payment,
    ["ksef-invoice.xml"],
    {"exit_status": 0, "paid": "0.00"},
    ["ksef-relative-due-date.xml"],
    {"exit_status": 0, "paid": "0.00"},
)

driver.run_main(lambda options: run_case(CASE, options.base_port))
