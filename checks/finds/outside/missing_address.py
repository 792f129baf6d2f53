"""A payment run reports a missing address that the bank requires."""

import driver
from outside_support import Case, run_account_payment, run_case

CASE = Case(
    run_account_payment,
    ["account-address-control.json"],
    {"paid": "500.00", "country": "CH"},
    ["account-no-address.json"],
    None,
    r"town|address",
)

driver.run_main(lambda options: run_case(CASE, options.base_port))
