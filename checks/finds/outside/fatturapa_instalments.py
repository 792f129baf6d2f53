# Expected failure: bug 10712
"""A payment run pays only the due instalment of a FatturaPA invoice."""

import driver
from outside_support import Case, run_case, run_einvoice_payment

CASE = Case(
    run_einvoice_payment,
    ["fatturapa-due-control.xml"],
    {"paid": "1220.00"},
    ["fatturapa-instalments.xml"],
    {"paid": "1220.00"},
)

driver.run_main(lambda options: run_case(CASE, options.base_port))
