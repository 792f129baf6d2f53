"""An open ERPNext invoice with the status Submitted is not closed as a draft."""

import driver
from outside_support import Case, build_debt, run_case, run_complete_import

CASE = Case(
    run_complete_import,
    ["erpnext-control.csv", "erpnext-control.csv"],
    build_debt("1200.00"),
    ["erpnext-control.csv", "erpnext-submitted.csv"],
    {"debt": "1200.00"},
)

driver.run_main(lambda options: run_case(CASE, options.base_port))
