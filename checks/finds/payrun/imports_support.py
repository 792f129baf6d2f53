"""Shared code of the import scripts: e-invoices, camt statements, sales lists and set-offs by an opposite invoice."""

import time
from collections.abc import Sequence
from decimal import Decimal

from driver import Node
from payrun_support import Firms

UBL_NAMESPACE = "urn:oasis:names:specification:ubl:schema:xsd"
CII_NAMESPACE = "urn:un:unece:uncefact:data:standard:CrossIndustryInvoice:100"
LIST_HEADER = "Customer,Invoice Number,Invoice Date,Due Date,Total,Amount Due"


def write_ubl(
    firms: Firms,
    number: str,
    amount: int,
    issue_day: int,
    due_day: int = 30,
    type_code: int = 380,
    references: Sequence[str] = (),
    buyer: str = "Bakery",
) -> str:
    """Write a UBL document of Mill, and return its path. The days are relative to today."""
    root = "CreditNote" if type_code == 381 else "Invoice"
    parties = "".join(
        f"<Accounting{role}Party><Party><PartyName><Name>{name}</Name></PartyName></Party></Accounting{role}Party>"
        for role, name in [("Supplier", "Mill"), ("Customer", buyer)]
    )
    links = "".join(
        f"<BillingReference><InvoiceDocumentReference><ID>{item}</ID></InvoiceDocumentReference></BillingReference>"
        for item in references
    )
    due_date = f"<DueDate>{firms.get_day(due_day)}</DueDate>" if root == "Invoice" else ""
    return firms.write_file(
        [
            f'<?xml version="1.0"?><{root} xmlns="{UBL_NAMESPACE}:{root}-2"><ID>{number}</ID><IssueDate>{firms.get_day(issue_day)}</IssueDate>{due_date}',
            f"<{root}TypeCode>{type_code}</{root}TypeCode><DocumentCurrencyCode>EUR</DocumentCurrencyCode>{links}{parties}<LegalMonetaryTotal>",
            f'<TaxInclusiveAmount currencyID="EUR">{amount}.00</TaxInclusiveAmount><PayableAmount currencyID="EUR">{amount}.00</PayableAmount>',
            f"</LegalMonetaryTotal></{root}>",
        ],
        "xml",
    )


def write_cii(firms: Firms, number: str, amount: int, issue_day: int, type_code: int = 380, reference: str = "") -> str:
    """Write a CII (Factur-X) document from Mill to Bakery, and return its path."""
    link = (
        f"<InvoiceReferencedDocument><IssuerAssignedID>{reference}</IssuerAssignedID></InvoiceReferencedDocument>"
        if reference
        else ""
    )
    return firms.write_file(
        [
            f'<?xml version="1.0"?><CrossIndustryInvoice xmlns="{CII_NAMESPACE}"><ExchangedDocument><ID>{number}</ID><TypeCode>{type_code}</TypeCode>',
            f'<IssueDateTime><DateTimeString format="102">{firms.get_day(issue_day):%Y%m%d}</DateTimeString></IssueDateTime></ExchangedDocument>',
            "<SupplyChainTradeTransaction><ApplicableHeaderTradeAgreement><SellerTradeParty><Name>Mill</Name></SellerTradeParty>",
            "<BuyerTradeParty><Name>Bakery</Name></BuyerTradeParty></ApplicableHeaderTradeAgreement><ApplicableHeaderTradeSettlement>",
            f"<InvoiceCurrencyCode>EUR</InvoiceCurrencyCode><SpecifiedTradeSettlementHeaderMonetarySummation><GrandTotalAmount>{amount}.00</GrandTotalAmount>",
            f"<DuePayableAmount>{amount}.00</DuePayableAmount></SpecifiedTradeSettlementHeaderMonetarySummation>{link}",
            "</ApplicableHeaderTradeSettlement></SupplyChainTradeTransaction></CrossIndustryInvoice>",
        ],
        "xml",
    )


def write_camt(
    firms: Firms, rows: Sequence[tuple[int, str, int, str]], header: str = "", iban: str = "DE89370400440532013000"
) -> str:
    """Write a camt.053 statement with rows of (booking day, other party, signed amount, text). header precedes its account."""
    entries = []
    for day, name, amount, text in rows:
        direction, role = ("CRDT", "Dbtr") if amount > 0 else ("DBIT", "Cdtr")
        entries.append(
            f'<Ntry><Amt Ccy="EUR">{abs(amount)}.00</Amt><CdtDbtInd>{direction}</CdtDbtInd><Sts>BOOK</Sts><BookgDt><Dt>{firms.get_day(day)}</Dt></BookgDt>'
            f"<NtryDtls><TxDtls><RltdPties><{role}><Nm>{name}</Nm></{role}></RltdPties><RmtInf><Ustrd>{text}</Ustrd></RmtInf></TxDtls></NtryDtls></Ntry>"
        )
    return firms.write_file(
        [
            '<?xml version="1.0"?><Document xmlns="urn:iso:std:iso:20022:tech:xsd:camt.053.001.02"><BkToCstmrStmt><Stmt>',
            f"{header}<Acct><Id><IBAN>{iban}</IBAN></Id></Acct>",
            *entries,
            "</Stmt></BkToCstmrStmt></Document>",
        ],
        "xml",
    )


def write_sales_list(firms: Firms, rows: Sequence[Sequence[object]], extra_columns: str = "") -> str:
    """Write rows of (customer, number, issue date, due date, total, open amount, extra cells...)."""
    return firms.write_file(
        [LIST_HEADER + (extra_columns and "," + extra_columns), *(",".join(map(str, row)) for row in rows)]
    )


def import_files(firms: Firms, node: Node, *arguments: object) -> int:
    """Run `sinbrook import`, print its output, and return its exit code."""
    result = firms.run_command(node, "import", *arguments, "--collected-customers", "none", is_checked=False)
    firms.wait_until_idle()
    print(f"import exited with {result.returncode}:\n{result.stdout}{result.stderr}", flush=True)
    return result.returncode


def offer_opposite_invoice(firms: Firms, amount: int, number: str = "OPPOSITE-1") -> Decimal:
    """Let node 1 invoice node 0, and return the sum of the final set-offs of the invoices of node 0."""
    firms.run_command(firms.nodes[1], "invoice", firms.nodes[0].name, number, amount, "--due-date", firms.get_day(60))
    time.sleep(1.5)
    firms.wait_until_idle()
    return Decimal(firms.get_trustline(0, 1)["receivables"]["set_off"])
