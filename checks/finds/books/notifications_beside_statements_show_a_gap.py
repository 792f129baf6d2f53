"""Two camt.053 statements have matching balances, and the days between them have no rows. With the camt.054 notifications of the same
days, the import reports a gap, and does not book the second credit. The control imports only the statements."""

from pathlib import Path

import driver
from books_support import Circle, compare_results


def format_file(is_statement, date, opening, credit):
    def format_credit(amount):
        return f'<Amt Ccy="EUR">{amount}</Amt><CdtDbtInd>CRDT</CdtDbtInd>'

    root, report = ("BkToCstmrStmt", "Stmt") if is_statement else ("BkToCstmrDbtCdtNtfctn", "Ntfctn")
    balances = "".join(
        f"<Bal><Tp><CdOrPrtry><Cd>{code}</Cd></CdOrPrtry></Tp>{format_credit(amount)}<Dt><Dt>{date}</Dt></Dt></Bal>"
        for code, amount in [("OPBD", opening), ("CLBD", opening + credit)]
        if is_statement
    )
    return f"""<Document><{root}><{report}><FrToDt><FrDtTm>{date}T00:00:00</FrDtTm><ToDtTm>{date}T23:59:59</ToDtTm></FrToDt>
        <Acct><Id><IBAN>DE89370400440532013000</IBAN></Id></Acct>{balances}
        <Ntry>{format_credit(credit)}<Sts>BOOK</Sts><BookgDt><Dt>{date}</Dt></BookgDt><NtryDtls><TxDtls>
        <RltdPties><Dbtr><Nm>Bakery</Nm></Dbtr></RltdPties></TxDtls></NtryDtls></Ntry></{report}></{root}></Document>"""


def run_scenario(options):
    with Circle(["Mill", "Bakery"], [("Mill", "Bakery")], options.base_port) as circle:
        mill, bakery = circle.firms
        mill.set_source("bank", -6)
        mill.post_document(bakery, "invoice", "INV-1", 1000)
        paths = []
        for is_statement in [True] if options.control else [True, False]:
            for day, opening, credit in [(-6, 0, 100), (-2, 100, 200)]:
                paths.append(f"{mill.node.directory}-{len(paths)}.xml")
                Path(paths[-1]).write_text(format_file(is_statement, circle.format_date(day), opening, credit))
        print(mill.node.run_command("bank-statement", *paths, "--posted-through", circle.format_date(-2)).stderr)
        return compare_results(("balance", "700.00", mill.get_balance(bakery)))


driver.run_main(run_scenario, control=0)
