"""With the source bank, a customer with an open invoice of 3,000 prepays an order of 1,000 by two transfers. There is no deposit invoice. The e-invoice,
all prepaid, is skipped without a question, so the prepayments lower the open invoice. In the control one transfer has the 1,000."""

import driver
from books_support import Circle, compare_results, describe_rows, has_flagged_row

NAMESPACE = "urn:oasis:names:specification:ubl:schema:xsd:Invoice-2"


def build_prepaid_invoice(circle, number, day, total):
    parties = "".join(
        f"<Accounting{role}Party><Party><PartyName><Name>{name}</Name></PartyName></Party></Accounting{role}Party>"
        for role, name in [("Supplier", "Mill"), ("Customer", "Bakery")]
    )
    amounts = "".join(
        f'<{name}Amount currencyID="EUR">{amount}.00</{name}Amount>'
        for name, amount in [("TaxInclusive", total), ("Prepaid", total), ("Payable", 0)]
    )
    return (
        f'<?xml version="1.0"?><Invoice xmlns="{NAMESPACE}"><ID>{number}</ID><IssueDate>{circle.format_date(day)}</IssueDate>'
        "<InvoiceTypeCode>380</InvoiceTypeCode><DocumentCurrencyCode>EUR</DocumentCurrencyCode>"
        f"{parties}<LegalMonetaryTotal>{amounts}</LegalMonetaryTotal></Invoice>"
    ).encode()


def run_scenario(options):
    with Circle(["Mill", "Bakery"], [("Mill", "Bakery")], options.base_port) as circle:
        mill, bakery = circle.firms
        mill.set_source("bank", -10)
        mill.import_invoices([(bakery, "INV-10", -9, 21, 3000, 3000)])
        amounts = [1000] if options.control else [300, 700]
        mill.import_bank_rows(
            [(index - 7, "Bakery", "Oven order", amount) for index, amount in enumerate(amounts)], -10, -1
        )
        report = mill.call_api("POST", "/v1/imports", build_prepaid_invoice(circle, "INV-11", -2, 1000))
        print(describe_rows(report), "skipped:", [(row["number"], row["reason"]) for row in report["skipped"]])
        print("transfers:", mill.list_transfers())
        return (
            0
            if has_flagged_row(report, "INV-11")
            else compare_results(("balance", "3000.00", mill.get_balance(bakery)))
        )


driver.run_main(run_scenario, control=0)
