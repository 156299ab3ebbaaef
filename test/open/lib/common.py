"""Shared by the scripts on clients and connectors."""
import sys, zipfile
from clients import *


def mapping(c, feed="list", issuer="self", missing="gone", prefix="bridge/", top="", thing="", time="", status="", more="", accuracy="1m"):
    return write(c, feed + ".toml", f'''format = 1
feed = "{feed}"
issuer = "{issuer}"
missing = "{missing}"
{top}
[thing]
id = "id"
prefix = "{prefix}"
{thing}
[time]
zone = "UTC"
accuracy = "{accuracy}"
{time}
[[attribute]]
name = "status"
column = "status"
values = ["closed", "restricted", "open"]
{status}
{more}
''')


PLACED = '[location]\nlongitude = "lon"\nlatitude = "lat"'


def load(c, who, m, as_of, text, *flags, name="list.csv"):
    return command(who, "import", "-m", m, *(("--as-of", as_of) if as_of else ()), *flags, write(c, name, text))


def workbook(c, rows, merged=(), formats=()):
    """A cell is text, None, or (number, built-in format's id)."""
    ids, body = [0], ""
    for r, row in enumerate(rows, 1):
        body += f'<row r="{r}">'
        for k, v in enumerate(row):
            at = f"{chr(65 + k)}{r}"
            if isinstance(v, str):
                body += f'<c r="{at}" t="inlineStr"><is><t>{v}</t></is></c>'
            elif v:
                ids.append(v[1])
                body += f'<c r="{at}" s="{len(ids) - 1}"><v>{v[0]}</v></c>'
        body += "</row>"
    ns, rel = 'xmlns="http://schemas.openxmlformats.org/spreadsheetml/2006/main"', "http://schemas.openxmlformats.org/officeDocument/2006/relationships"
    rels = lambda *p: '<Relationships xmlns="http://schemas.openxmlformats.org/package/2006/relationships">' + "".join(
        f'<Relationship Id="rId{i}" Type="{rel}/{t}" Target="{to}"/>' for i, (t, to) in enumerate(p, 1)) + "</Relationships>"
    with zipfile.ZipFile(path := c.folder + "/list.xlsx", "w") as z:
        z.writestr("[Content_Types].xml", '<Types xmlns="http://schemas.openxmlformats.org/package/2006/content-types"><Default Extension="rels" ContentType="application/vnd.openxmlformats-package.relationships+xml"/>' + "".join(
            f'<Override PartName="/xl/{p}.xml" ContentType="application/vnd.openxmlformats-officedocument.spreadsheetml.{t}+xml"/>' for p, t in (("workbook", "sheet.main"), ("worksheets/sheet1", "worksheet"), ("styles", "styles"))) + "</Types>")
        z.writestr("_rels/.rels", rels(("officeDocument", "xl/workbook.xml")))
        z.writestr("xl/_rels/workbook.xml.rels", rels(("worksheet", "worksheets/sheet1.xml"), ("styles", "styles.xml")))
        z.writestr("xl/workbook.xml", f'<workbook {ns} xmlns:r="{rel}"><sheets><sheet name="Sheet1" sheetId="1" r:id="rId1"/></sheets></workbook>')
        own = "<numFmts>" + "".join(f'<numFmt numFmtId="{164 + i}" formatCode="{f}"/>' for i, f in enumerate(formats)) + "</numFmts>" if formats else ""
        z.writestr("xl/styles.xml", f'<styleSheet {ns}>{own}<fonts><font/></fonts><fills><fill/></fills><borders><border/></borders><cellXfs>' + "".join(f'<xf numFmtId="{i}" applyNumberFormat="1"/>' for i in ids) + "</cellXfs></styleSheet>")
        merges = "<mergeCells>" + "".join(f'<mergeCell ref="{m}"/>' for m in merged) + "</mergeCells>" if merged else ""
        z.writestr("xl/worksheets/sheet1.xml", f"<worksheet {ns}><sheetData>{body}</sheetData>{merges}</worksheet>")
    return path
