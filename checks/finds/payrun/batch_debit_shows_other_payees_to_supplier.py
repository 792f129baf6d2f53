"""A camt entry is a batch of two transfers without their amounts: to a supplier, and a salary. The supplier is shown the whole sum as paid to it.
In the control each transfer has its amount."""

import argparse
import json

import driver
from payrun_support import Firms


def run_scenario(options: argparse.Namespace) -> int:
    with Firms(options.base_port, ["Mill", "Bakery"], [(0, 1)]) as firms:
        mill, bakery = firms.nodes
        firms.run_command(mill, "invoice", "Bakery", "INV-101", 400)
        details = ""
        for name, amount, text in [("Mill", 400, "INV-101"), ("Jo Smith", 3120, "Salary and sick pay Jo Smith")]:
            amounts = f'<AmtDtls><TxAmt><Amt Ccy="EUR">{amount}.00</Amt></TxAmt></AmtDtls>' if options.control else ""
            details += f"<TxDtls>{amounts}<RltdPties><Cdtr><Nm>{name}</Nm></Cdtr></RltdPties><RmtInf><Ustrd>{text}</Ustrd></RmtInf></TxDtls>"
        path = firms.write_file(
            [
                '<Document xmlns="urn:iso:std:iso:20022:tech:xsd:camt.053.001.02"><BkToCstmrStmt><Stmt><Ntry><Amt Ccy="EUR">3520.00</Amt>',
                f"<CdtDbtInd>DBIT</CdtDbtInd><Sts>BOOK</Sts><BookgDt><Dt>{firms.get_day()}</Dt></BookgDt><NtryDtls>{details}</NtryDtls>",
                "</Ntry></Stmt></BkToCstmrStmt></Document>",
            ],
            "xml",
        )
        print(firms.run_command(bakery, "bank-statement", path, "--yes", is_checked=False).stdout)
        firms.wait_until_idle()
        entries = json.dumps(firms.list_entries(0, 1))
        leaked_texts = [text for text in ["Jo Smith", "3520.00"] if text in entries]
        print(f"in the supplier's log: expected nothing of the salary, got {leaked_texts}")
        return int(bool(leaked_texts))


driver.run_main(run_scenario, control=0)
