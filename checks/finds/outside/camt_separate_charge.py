"""A camt.053 charge that is not included in the amount is not added to the payment."""

import driver
from outside_support import Case, build_debt, run_bank_import, run_case

CASE = Case(
    run_bank_import, ["camt-charge-control.xml"], build_debt("900.00"), ["camt-charge-total.xml"], build_debt("900.00")
)

driver.run_main(lambda options: run_case(CASE, options.base_port))
