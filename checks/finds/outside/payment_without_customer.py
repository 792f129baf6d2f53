"""An open payment without a customer is not skipped in a complete export."""

import driver
from outside_support import Case, build_debt, run_case, run_complete_import

CASE = Case(
    run_complete_import,
    ["open-items-control.csv"],
    build_debt("700.00"),
    ["open-items-blank-customer.csv"],
    build_debt("700.00"),
    r"row 3|PMT9",
    {"set_off": "700.00"},
)

driver.run_main(lambda options: run_case(CASE, options.base_port))
