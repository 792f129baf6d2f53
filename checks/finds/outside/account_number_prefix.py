"""An account number with a prefix is not turned into another account number."""

import driver
from outside_support import Case, run_account_payment, run_case

CASE = Case(
    run_account_payment,
    ["account-czech-control.json"],
    {"paid": "500.00", "account": "0000190000123457"},
    ["account-czech-prefix.json"],
    {"account": ("19-123457", "190000123457", "0000190000123457")},
    r"prefix|hyphen|19-123457",
    {"paid": "0.00"},
)

driver.run_main(lambda options: run_case(CASE, options.base_port))
