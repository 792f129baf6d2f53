"""A payment run does not pay a FatturaPA invoice of a cash receipt."""

import driver
from outside_support import Case, run_case, run_einvoice_payment

CASE = Case(
    run_einvoice_payment,
    ["fatturapa-no-terms-control.xml"],
    {"paid": "1220.00"},
    ["fatturapa-cash-receipt.xml"],
    {"paid": "0.00"},
)

driver.run_main(lambda options: run_case(CASE, options.base_port))
