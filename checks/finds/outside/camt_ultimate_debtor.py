"""A credit whose ultimate debtor is another firm is not booked to the paying customer."""

import driver
from outside_support import Case, build_debt, run_bank_import, run_case

CASE = Case(
    run_bank_import,
    ["camt-debtor-control.xml"],
    build_debt("900.00"),
    ["camt-ultimate-debtor.xml"],
    {"debt": "1200.00"},
)

driver.run_main(lambda options: run_case(CASE, options.base_port))
