# New things, and web maps

## Something new here

A crew that found a wire down had to invent an id. The report had no position unless they ticked a box, so it was on no map.

The phone now makes the id: the kind, `new-` and 60 random bits. It sends the name and the report as two ordinary observations, so no format changed, and a partner of any release reads them.

An id made from the position would have joined two crews' reports with no officer. It lost because it also joins two hazards in one cell, and then the all-clear of one ends the other. A duplicate is the safe error. So the phone first shows what it knows within 200 metres, and `same suggest` pairs the rest.

`same suggest` asked for two networks, like names and a mutual best match. None holds for crews: they may be of one network, say "wire down" and "cable on the road", and be three. A new id is therefore paired with its nearest. Among new ids it looks only at those that sort earlier, which gives a tree and no pair twice. Listed things never look at new ones, so a crew's duplicate cannot spoil the match of two inventories.

Two gaps remain. A thing that is already linked is not offered as a match. If the first report is home-only, so are the name and position, and a later shared report has neither.

## A token in an address

Web maps pass a key as a query parameter, so every viewer has it.

The first plan was a role that reads `/ogc` without home-only reports. Reading the code found five ways for those to show through: `numberMatched`, the filter, the choice of one fact for a thing, the list of kinds, and the warnings that tell an empty layer from an unknown kind. Each would need its own guard, and so would every later feature of `/ogc`.

`/v1/map` is instead one small route over the shareable export, whose secrecy is already tested. It drops that export's warnings, which count what was left out, and it names no source. It takes only a map's token, so a reader's token never works in an address. It has no pages, and each call scans the picture twice, so a busy public map needs a copy that is fetched on a schedule.

It gives one feature for a thing, since a map draws the last feature on top, and that could be an all-clear over a hazard. It has been read by a Go test only, and by no product of Esri's.

## Shapes in the console

A tile gives each shape cut to its own square. The cut of a polygon would be drawn as an edge, so the edges are cut as lines, and the area is only tinted. A shape is simplified to 1/2048 of the tile, or more coarsely until it has 256 points. If 1/64 is not enough it is left out, and its mark remains. The cost on a tile of 2,000 large shapes has not been measured.
