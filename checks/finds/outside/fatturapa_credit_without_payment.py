"""A FatturaPA credit whose ImportoPagamento is 0.00 lowers the debt."""

import driver
from outside_support import Case, build_debt, run_case, run_einvoice_import

CASE = Case(
    run_einvoice_import,
    ["fatturapa-invoice.xml", "fatturapa-negative-control.xml"],
    build_debt("976.00"),
    ["fatturapa-invoice.xml", "fatturapa-negative-zero-payment.xml"],
    build_debt("976.00"),
)

driver.run_main(lambda options: run_case(CASE, options.base_port))
